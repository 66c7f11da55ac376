//! Encodings that follow from a type's fields: each field in order, after a tag for an enum.
//!
//! An enum knows its own tags. So a new variant of any enum with which a message begins is skipped by earlier releases.

use bytes::Bytes;

use super::primitives::{Field, Malformed, Sink, get};

/// Declares a struct whose encoding is that of its fields, in order.
macro_rules! wire_struct {
    ($(#[$meta:meta])* pub struct $name:ident {
        $($(#[$field_meta:meta])* pub $field:ident: $type:ty),* $(,)?
    }) => {
        $(#[$meta])*
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub struct $name { $($(#[$field_meta])* pub $field: $type),* }

        impl $crate::wire::Field for $name {
            fn write(&self, sink: &mut impl $crate::wire::Sink) {
                $(sink.put(&self.$field);)*
            }

            fn read(input: &mut bytes::Bytes) -> Result<Self, $crate::wire::Malformed> {
                Ok(Self { $($field: $crate::wire::Field::read(input)?),* })
            }
        }
    };
}

/// Declares an enum whose encoding is a variant's one-byte tag, and then its fields in order.
macro_rules! wire_enum {
    ($(#[$meta:meta])* pub enum $name:ident {
        $($(#[$variant_meta:meta])* $tag:literal => $variant:ident $({
            $($(#[$field_meta:meta])* $field:ident: $type:ty),* $(,)?
        })?),* $(,)?
    }) => {
        $(#[$meta])*
        #[derive(Clone, Debug, PartialEq, Eq)]
        #[allow(missing_docs, reason = "a variant's comment covers its fields")]
        pub enum $name {
            $($(#[$variant_meta])* $variant $({ $($(#[$field_meta])* $field: $type),* })?),*
        }

        impl $crate::wire::Field for $name {
            fn write(&self, sink: &mut impl $crate::wire::Sink) {
                match self {
                    $(Self::$variant $({ $($field),* })? => {
                        sink.put::<u8>(&$tag);
                        $($(sink.put($field);)*)?
                    })*
                }
            }

            fn read(input: &mut bytes::Bytes) -> Result<Self, $crate::wire::Malformed> {
                match <u8 as $crate::wire::Field>::read(input)? {
                    $($tag => Ok(Self::$variant $({
                        $($field: $crate::wire::Field::read(input)?),*
                    })?),)*
                    _ => Err($crate::wire::Malformed),
                }
            }

            fn is_known(bytes: &[u8]) -> bool {
                let Some((tag, rest)) = bytes.split_first() else { return true };
                let fields: &[fn(&[u8]) -> bool] = match tag {
                    $($tag => &[$($(<$type as $crate::wire::Field>::is_known),*)?],)*
                    _ => return false,
                };
                fields.first().is_none_or(|is_known| is_known(rest))
            }
        }
    };
}

pub(crate) use {wire_enum, wire_struct};

/// Up to `MAX` items, after their count. A longer list is malformed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct List<T, const MAX: usize>(pub Vec<T>);

impl<T: Field, const MAX: usize> Field for List<T, MAX> {
    fn write(&self, sink: &mut impl Sink) {
        debug_assert!(self.0.len() <= MAX, "a peer would ban this node for so long a list");
        sink.put(&(self.0.len() as u32));
        self.0.iter().for_each(|item| item.write(sink));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let count = get::<u32>(input)? as usize;
        if count > MAX {
            return Err(Malformed);
        }
        (0..count).map(|_| get(input)).collect::<Result<_, _>>().map(Self)
    }
}

impl<T: Field> Field for Option<T> {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.is_some());
        self.iter().for_each(|value| value.write(sink));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get::<bool>(input)?.then(|| get(input)).transpose()
    }
}

impl<T, const MAX: usize> Default for List<T, MAX> {
    fn default() -> Self {
        Self(Vec::new())
    }
}
