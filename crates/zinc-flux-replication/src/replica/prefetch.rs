//! Cache prefetch hints for the state that appending or acknowledging an entry touches.

use zinc_flux_prefetch::{prefetch_slice, prefetch_spare_capacity, prefetch_struct};

use super::Replica;

impl Replica {
    /// Prefetches what the fields point to. The fields themselves should already be on their way.
    pub fn prefetch_contents(&self) {
        prefetch_slice(&self.membership.voters);
        prefetch_spare_capacity(&self.raft.msgs, 1);
        prefetch_spare_capacity(&self.raft.raft_log.unstable.entries, 1);
        prefetch_slice(&self.raft.raft_log.unstable.entries);
        self.raft.store().prefetch_ends();
        if self.leadership.is_some() {
            prefetch_slice(self.get_followers());
            for (_, progress) in self.raft.prs().iter() {
                prefetch_struct(progress);
            }
        }
    }
}
