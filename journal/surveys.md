# Surveys

## The problem

A validator read a quorum's lists afresh before it denied a header. A follower read its upstreams' lists, and a validator behind NAT those of half its links.
Those lists were newer than the question, but what their senders knew was not. For a second after a cut, they denied certified blocks.

## The design

One rule: a denial needs lists of a quorum that were begun after the question, however many hops away that quorum is.
A node that cannot read them itself sends `AskSurvey`. Its peer answers when its own survey has ended, and the node then reads that peer's list.

Readiness, and the checks after a gap, still go by the links alone. So no start waits for a survey.

## What was rejected

| idea | why not |
|---|---|
| an upstream checks before it ends any list | a follower compares every 1.5 s, so every upstream would read a quorum without a pause |
| a flag in `Compare` | the first pages would be sent before the check had found what they lack |
| a follower waits for all its upstreams' surveys | followers may follow each other, and would wait in a ring |
| a follower asks all its upstreams at once | the question would go round such a ring for ever. It asks the one that is closest to the validators, and the others after 500 ms |
