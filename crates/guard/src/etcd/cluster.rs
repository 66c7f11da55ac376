//! What tells one etcd cluster from another.
//!
//! A member that comes back empty, or is restored alone, has a new cluster id. One that is started with `--force-new-cluster`
//! keeps the id and the data, and differs from the cluster that it has left only in being alone.

use std::fmt;

use crate::GuardFault;

const ALONE: &str = " alone";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cluster {
    /// etcd derives it from the first members' addresses and the cluster's token.
    pub id: u64,
    /// True if it has one member.
    pub is_alone: bool,
}

impl Cluster {
    /// Refuses an answer that is not from this cluster. One that was alone may have grown since.
    pub fn admit(self, answering: Self) -> Result<(), GuardFault> {
        let is_same = self.id == answering.id && (self.is_alone || !answering.is_alone);
        if is_same { Ok(()) } else { Err(GuardFault::OtherCluster) }
    }

    /// Reads what it displays.
    pub fn parse(text: &str) -> Option<Self> {
        let id = u64::from_str_radix(text.strip_suffix(ALONE).unwrap_or(text), 16).ok()?;
        Some(Self { id, is_alone: text.ends_with(ALONE) })
    }

    /// The only cluster that half of the members belong to. A member that has not answered has none.
    pub fn of_most(members: &[Option<Self>]) -> Option<Self> {
        let has_half = |cluster: &Self| {
            2 * members.iter().filter(|&&it| it == Some(*cluster)).count() >= members.len()
        };
        let mut large = members.iter().flatten().copied().filter(has_half);
        let first = large.next()?;
        large.all(|other| other == first).then_some(first)
    }
}

impl fmt::Display for Cluster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}{}", self.id, if self.is_alone { ALONE } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: Cluster = Cluster { id: 0xab, is_alone: false };
    const FORCED: Cluster = Cluster { is_alone: true, ..HOME };
    const OTHER: Cluster = Cluster { id: 2, ..HOME };

    #[test]
    fn a_cluster_may_grow_and_not_shrink_to_one() {
        assert!(HOME.admit(HOME).is_ok() && FORCED.admit(FORCED).is_ok());
        assert!(FORCED.admit(HOME).is_ok());
        assert!(HOME.admit(FORCED).is_err() && HOME.admit(OTHER).is_err());
        for cluster in [HOME, FORCED] {
            assert_eq!(Cluster::parse(&cluster.to_string()), Some(cluster));
        }
    }

    #[test]
    fn a_cluster_needs_half_of_the_members_and_no_equal() {
        assert_eq!(Cluster::of_most(&[Some(FORCED), Some(HOME), Some(HOME)]), Some(HOME));
        assert_eq!(Cluster::of_most(&[None, Some(HOME)]), Some(HOME));
        assert_eq!(Cluster::of_most(&[Some(OTHER), None, None]), None);
        assert_eq!(Cluster::of_most(&[Some(OTHER), Some(HOME), None]), None);
        assert_eq!(Cluster::of_most(&[Some(OTHER), Some(HOME)]), None);
    }
}
