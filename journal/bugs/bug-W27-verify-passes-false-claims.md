# W27: `swell verify` passes a file that claims another block

**Who found it.** A tester.

**How it showed.** A file in the form of the API's answer named a slot and a root that nobody held, around a true certificate of another block. The command exited with 0. So it did for an equivocation with a false `slot`.

**The cause.** It checked the inner field and ignored the rest of the file.

**The fix.** It makes the answer or event that a node would have written around the proof, and every field of the file must be that one's. A file with a key twice is refused, since readers differ on which they take.

**Tests.** `verify_refuses_a_file_that_claims_more_than_it_proves`.

**What it cost.** A file to which somebody has added fields of their own is refused.
