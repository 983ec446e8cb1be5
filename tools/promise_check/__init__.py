"""A black-box check of the promises in docs/guarantees.md.

`recorder` drives a cluster through the command line and the HTTP API and writes a history.
`checker` reads only that history. Neither shares code with the runtime.
"""
