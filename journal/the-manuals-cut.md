# Cutting the manual

## The problem

The manual had 105,000 words at 0.3.1, and 118,000 once rescue, the depot at size and real laptops were in it. The changelog had 24,000. Each fix had added a sentence where its case belonged, and none had taken one away. The goal was 70,000.

## What was cut

Words are as `wc -w` counts them, which takes each bar of a table for one. The long pages are in 10ed7979.

| Part | Before | After | Goal |
|---|---|---|---|
| README | 1,500 | 500 | 600 |
| Guides | 15,000 | 15,200 | 12,000 |
| Reference | 28,600 | 13,500 | 15,000 |
| Formats | 41,400 | 38,600 | 30,000 |
| Promises, threats and limits | 10,800 | 9,500 | 7,000 |
| Architecture | 5,100 | 2,300 | 2,500 |
| Testing | 10,400 | 1,700 | 2,500 |
| Performance | 5,600 | 1,400 | 1,000 |
| All | 118,400 | **82,700** | 70,000 |

Without the bars and other signs, there are 75,500.

- **The reference** said again what the guides and `--help` say, and then gave the outcome of every rare meeting of two features. It keeps what a program relies on: routes, fields, exit statuses, limits and the rule behind each outcome. The rare cases are in the tests that hold them.
- **The five testing pages** listed each tool's flags, and each check's rules and excuses. The flags are under `--help`, and the rules are named in the code. The format of workloads moved beside the workloads, and the tight scenes' checks beside theirs.
- **The changelog** keeps each release's upgrade steps and main changes. [The full lists](releases.md) are here.
- **The limits and the threat model** lost little. A limit that still holds has nowhere else to go.

## The miss

The formats are over their 30,000. We took out what is a sender's own choice, such as timers and when to splice, and what the architecture says too. Nearly all that is left is bytes, or rules on which two releases must agree, and the code's comments point there for them.
A cut to the goal would have left stored data with no specification, so we stopped.

## One meaning for a word

"Mark", "note" and "seal" each had three or four meanings. In the manual each now has one, and the others have new names on the format pages. The code and the wire keep theirs, since renaming a thousand identifiers on the day of a release buys no user anything. [The terms](../docs/architecture.md#terms) map one to the other.
