# N-more3: a follower never listed the rounds that it had missed

**Who found it.** A tester.

**How it showed.** After a restart or a cut in the middle of a height, or after late names, a ready follower gave 404 for the headers of certified rounds, for good, and did not keep their blocks.

**The cause.** A height counted as whole if it and its neighbours had any header, and that was worked out anew at each look.
Reading the code showed two more ways: an answer left out all but 112 rounds of a height, and what an upstream listed while it was catching up counted as all.
So did the silence of an upstream of `1192605`, before one that can list had been asked, and a late answer to an earlier question.

**The fix.** A height that may have been half heard stays in doubt until each upstream has said that it has listed all. Those are the heights around an absence or an empty height,
and those with a refused header. An upstream goes on with a long height in its next answer, and says so if it may lack headers itself. Silence counts only if none can list, and an answer names its question.

**Tests.** Those in `follower/tests/rounds.rs`, `but_not_while_another_can_list` and `a_late_answer_to_an_earlier_question_…`.

**What it cost.** With rounds, a follower that starts has each upstream list all retained headers once, about a hundred a second. Until the first has, `/header` of an unknown root gives 503.
