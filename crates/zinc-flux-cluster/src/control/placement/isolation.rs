//! Gives a region whose physics or commands take much of a core a node of its own.
//!
//! Invariant: a heavy region moves only to a node that leads nothing, and a light one only to a
//! node that stays less busy than its source, so no move has a reverse that this file would plan.

use zinc_flux_replication::NodeId;

use super::Planner;

/// No region joins a node beyond this load, at which a host with one thread misses its frames.
const MAX_SHARED_LOAD: f64 = 1.0;

impl Planner<'_> {
    /// Separates each heavy region from the others on its node. At most `max_move_count` regions go
    /// to another replica set; any number may change their leader within their own.
    pub fn plan_isolation(&mut self, mut max_move_count: usize) {
        let get_load = |region: usize| self.region_loads[region].compute_burst_load();
        let mut heavy_regions = Vec::from_iter(
            (0..self.regions.len()).filter(|&region| self.region_loads[region].is_heavy()),
        );
        heavy_regions.sort_by(|&first, &second| get_load(second).total_cmp(&get_load(first)));
        for region in heavy_regions {
            let node = self.get_region_nodes(region)[0];
            if self.nodes[&node].led_regions.len() == 1 || self.is_changed(region) {
                continue;
            }
            // Its followers apply its commands, so an idle set protects the most regions.
            let idle_nodes = (self.form_idle_set(|_| true))
                .or_else(|| self.find_idlest_set(region, f64::INFINITY))
                .filter(|_| !self.regions[region].1.is_pinned);
            match idle_nodes {
                Some(nodes) if max_move_count > 0 && self.can_move_urgently(region) => {
                    max_move_count -= 1;
                    self.set_nodes(self.get_group(region), nodes);
                }
                Some(_) => {}
                None => self.move_light_regions(node),
            }
        }
    }

    /// Transfers the light regions of `node` to its partners, as far as those have capacity.
    fn move_light_regions(&mut self, node: NodeId) {
        for region in self.nodes[&node].led_regions.clone() {
            let load = self.region_loads[region].demand.load;
            let max_load = (self.nodes[&node].demand.load - load).min(MAX_SHARED_LOAD);
            if !self.region_loads[region].is_heavy()
                && self.can_move_urgently(region)
                && let Some(nodes) =
                    self.find_leader_in_set(region, self.get_region_nodes(region), max_load)
            {
                self.set_nodes(self.get_group(region), nodes);
            }
        }
    }
}
