//! Background load that checks every answer it receives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::JoinHandle;

use serde_json::json;
use uuid::Uuid;

use crate::harness::{
    Api, Cluster, FAST_REGION, SLOW_REGION, build_carry, build_source, parse_amount,
    wait_for_value, wait_until,
};

const PLAYER_COUNT: usize = 3;

#[derive(Default)]
struct SharedState {
    is_stopping: AtomicBool,
    command_counts: [AtomicU64; PLAYER_COUNT],
}

/// Players who earn one gold and cross a border with each command, and send each command twice.
pub struct Players {
    state: Arc<SharedState>,
    threads: Vec<JoinHandle<()>>,
}

fn run_player(api: &Api, state: &SharedState, account: u64) {
    let (mut region, mut next_region) = (FAST_REGION, SLOW_REGION);
    let command_count = &state.command_counts[account as usize];
    while !state.is_stopping.load(SeqCst) {
        let operations = json!([
            build_source(account, "gold", 1, "wage"),
            build_carry(account, next_region)
        ]);
        let key = Uuid::now_v7();
        for _ in 0..2 {
            let (status, body) = api.post_command(region, key, &operations);
            assert_eq!(status, 200, "{body}");
        }
        let balance = wait_for_value("the account arrives", || {
            api.get_balance(next_region, account, "gold")
        });
        assert_eq!(
            balance,
            u128::from(command_count.fetch_add(1, SeqCst) + 1),
            "account {account}"
        );
        assert_eq!(
            api.get_balance(region, account, "gold"),
            None,
            "account {account} is in two regions"
        );
        (region, next_region) = (next_region, region);
    }
}

impl Players {
    pub fn start(api: &Api) -> Self {
        let state = Arc::new(SharedState::default());
        let spawn_player = |account| {
            let (api, state) = (api.clone(), state.clone());
            std::thread::spawn(move || run_player(&api, &state, account))
        };
        let players = Self {
            threads: (0..PLAYER_COUNT as u64).map(spawn_player).collect(),
            state,
        };
        players.wait_for_progress();
        players
    }

    /// Waits until each player has begun and completed a command.
    pub fn wait_for_progress(&self) {
        for (count, thread) in self.state.command_counts.iter().zip(&self.threads) {
            let expected_count = count.load(SeqCst) + 2;
            wait_until("the player completes a command", || {
                assert!(!thread.is_finished(), "a player's assertion failed");
                count.load(SeqCst) >= expected_count
            });
        }
    }

    /// Stops the players, and returns the number of their commands.
    pub fn stop(mut self) -> u64 {
        self.wait_for_progress();
        self.state.is_stopping.store(true, SeqCst);
        self.threads
            .drain(..)
            .for_each(|thread| thread.join().unwrap());
        let command_counts = self.state.command_counts.iter();
        command_counts.map(|count| count.load(SeqCst)).sum()
    }

    /// Stops the players, and checks that the world gained one gold per acknowledged command.
    pub fn stop_and_verify(self, cluster: &mut Cluster) {
        let command_count = self.stop();
        assert_eq!(
            parse_amount(&cluster.check_export()["sources"]["gold"]),
            command_count.into()
        );
    }
}

impl Drop for Players {
    fn drop(&mut self) {
        self.state.is_stopping.store(true, SeqCst);
    }
}
