# N331: Intermittent throttling raises no alert

**Found by** an independent model tester of the operator's tools.

**Symptom.** With 60 Hz into 0.1 Hz, the gauge of throttled links was 1 for 89% of the time, and 0 after each slow tick. `promtool` shows that
`ZincFluxLinkThrottled` does not fire on such a series. It was not shown in a running Prometheus, because the planet's flow subsides too soon.

**Cause.** Each sample of 0 reset the rule's delay of 10 minutes.

**Fix.** The rule takes the gauge's maximum over 3 minutes. A gauge that is 0 in every scrape of 3 minutes still resets the delay.

**Test.** The two cases with pauses in `alerts.test.yml`, which `.ci/alerts` runs. The first fails with the old rule.

**Cost.** The alert ends 3 minutes later, so that 7 minutes of throttling, or a burst every 3 minutes, can raise it.
