# N424: Disposing of a C# handle in a finalizer freed another one

**Found by** an independent model tester of the clients and hosts.

**Symptom.** A host's request objects disposed of their replies in finalizers. Other replies, which were in use, then threw `ObjectDisposedException`.

**Cause.** The disposal returned the safe handle to the pool, although its own finalizer was already queued. That finalizer freed the next
native object in it, without waiting for running calls.

**Fix.** A safe handle has a weak reference to itself, which the collector clears when it queues the finalizer. Such a handle is not pooled.

**Test.** `DisposalInAFinalizerFreesNoOtherObject` failed without the fix.

**Cost.** One weak reference per pooled handle.
