# N12: The C# finalizer freed a reply whose span was in use

**Found by** an independent model tester of the C and C# hosts.

**How it showed.** In a host that omitted `Dispose`, 99 of 100 spans changed after a garbage collection
(`csharp_reply_span_freed_by_finalizer.py`).

**Cause.** A span into native memory does not keep its handle alive. Spans of a tick had the same defect.

**Fix.** The generator makes every method that returns a span mark its handle, and the finalizer leaves such an object alone.
Copying the bytes would also be safe, but ticks and commands must not allocate.

**Test.** `SpansOutliveTheCollectionOfTheirReply` and `CollectedTickWithASpanStaysOpen`.

**Cost.** A host that takes a span and omits `Dispose` leaks the reply, or leaves the tick open.
