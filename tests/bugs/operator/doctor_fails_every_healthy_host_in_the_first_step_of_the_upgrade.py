"""CHANGELOG.md, "How to upgrade", step 1: install the new program, and check that each host passes
`swell doctor`. Only step 2 stops the old nodes. The control runs the doctor after the upgrade."""

from operators import SWELL_OLD, Network, conclude


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000, program=SWELL_OLD) as net:
        net.start_all(program=SWELL_OLD)
        if not has_trigger:
            for node in net.nodes:
                net.stop(node)
            net.start_all()
        results = [net.swell(node, "doctor") for node in net.nodes]
        print(results[0][1], "\nexit codes:", [code for code, _ in results])
        return not any(code for code, _ in results)


conclude(trial)
