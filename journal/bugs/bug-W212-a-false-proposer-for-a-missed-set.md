# W212: an archive named a false proposer for a set that it had missed

**Found by** the test of followers.

**How it showed.** A set began and expired while the archive was stopped. The list of one of its slots named the proposer by the set before, and called that validator `unheard`.

**Cause.** Nothing noted that peers had never named the sets of those slots.

**Fix.** An archive records the slots whose sets peers have named, and names no proposer in any other. One that trusts its upstreams fetches the sets in between. No node names a proposer for a slot whose set it lacks. For a coming slot whose set only its peers have, it says "ask again": an empty list there broke a promise in seed 7000535.

**Test.** `test_an_archive_names_no_false_proposer_for_a_set_that_it_has_missed`, `test_an_archive_fetches_an_expired_set_if_its_upstreams_are_sure_of_it`.

**Cost.** One empty file and one sync of the directory, eight times in a retention. A directory of the last release has no record, so its slots before the oldest retained set have no `proposers`.
