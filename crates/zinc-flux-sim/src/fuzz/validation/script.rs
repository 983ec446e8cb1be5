//! The world of the validation target, and random physics and commands that produce every kind of entry.

use fastrand::Rng;
use zinc_flux_ledger::*;

/// Regions 0 and 1 share a border. Region 2 has none, so it exchanges only deliveries.
pub(super) const REGION_COUNT: usize = 3;
pub(super) const ACCOUNT_COUNT: u64 = 6;
pub(super) const UNIX_TIME_MS: u64 = 1_700_000_000_000;
pub(super) const BOUND: u64 = 3000;
const CELL_COUNT: u32 = 12;
const BORDER_CELLS: [u32; 4] = [0, 1, 2, 2];
const KEYS: [&str; 2] = ["sword", "shield"];

pub(super) fn build_state(id: u32) -> RegionState {
    let modes = [
        ("ore", CheckpointMode::Exact),
        ("water", CheckpointMode::Covered),
    ];
    let quantities = modes.map(|(name, checkpoint_mode)| QuantityDefinition {
        checkpoint_mode,
        ..QuantityDefinition::new(name)
    });
    let link = 1u32.checked_sub(id).map(|peer| LinkDefinition {
        peer: RegionId(peer),
        local_cells: BORDER_CELLS.to_vec(),
        peer_cells: BORDER_CELLS.to_vec(),
        bounds: vec![BOUND; quantities.len()],
    });
    let definition = RegionDefinition {
        id: RegionId(id),
        cell_count: CELL_COUNT,
        tick_rate: TickRate::from_hz(60.0).expect("the rate is in range"),
        quantities: quantities.to_vec(),
        links: link.into_iter().collect(),
        host_parameters: Default::default(),
    };
    let account = Account {
        balances: [(QuantityId(0), 5000), (QuantityId(1), 5000)].into(),
        ..Account::default()
    };
    let account_ids =
        (0..ACCOUNT_COUNT).filter(|account| account % REGION_COUNT as u64 == u64::from(id));
    let contents = RegionContents {
        columns: vec![vec![1000; CELL_COUNT as usize]; quantities.len()],
        accounts: account_ids
            .map(|id| (AccountId(id), account.clone()))
            .collect(),
        ..RegionContents::default()
    };
    RegionState::new(&definition, contents).expect("the definition is valid")
}

/// A refused write has no effect, so the results are ignored.
pub(super) fn run_physics(tick: &mut OpenTick, random: &mut Rng) {
    let quantity = QuantityId(random.u16(..tick.get_quantities().len() as u16));
    let mut fluxes = [(); 3].map(|()| Flux {
        from: random.u32(..CELL_COUNT),
        to: random.u32(..CELL_COUNT),
        amount: random.u64(..900),
    });
    _ = tick.apply_limited_fluxes(quantity, &mut fluxes);
    let apply_reason = [
        OpenTick::apply_sources,
        OpenTick::apply_sinks,
        OpenTick::apply_deferred_sources,
        OpenTick::apply_deferred_sinks,
        OpenTick::apply_rewindable_sources,
        OpenTick::apply_rewindable_sinks,
    ][random.usize(..6)];
    // Some amounts need the greatest width, in which one wrong bit changes the sign.
    let amount = [random.u64(..400), 1 << 62][usize::from(random.u8(..16) == 0)];
    _ = apply_reason(tick, quantity, "rain", random.u32(..CELL_COUNT), &[amount]);
    // Deferred sums that cancel need no checkpoint.
    if random.u8(..4) == 0 {
        let (quantity, cell) = (QuantityId(0), random.u32(..CELL_COUNT));
        _ = tick.apply_deferred_sources(quantity, "rain", cell, &[7]);
        _ = tick.apply_deferred_sinks(quantity, "rain", cell, &[7]);
    }
    _ = tick.publish_halo(quantity);
    for link in tick.list_links() {
        if random.u8(..20) == 0 {
            _ = tick.set_link_bound(link, quantity, random.u64(..2 * BOUND));
        }
        for quantity in [QuantityId(0), quantity] {
            let amounts = BORDER_CELLS.map(|_| random.u64(..600).saturating_sub(300));
            _ = tick.send(link, quantity, &amounts, &mut amounts.clone());
        }
    }
    if random.u8(..6) == 0 {
        let command = draw_command(tick.get_accounts(), random);
        _ = tick.execute_command(&command, UNIX_TIME_MS);
    }
}

fn draw_key(random: &mut Rng) -> CommandKey {
    CommandKey::new(UNIX_TIME_MS, random.u64(..).into())
}

fn draw_resident(accounts: &AccountTable, random: &mut Rng) -> AccountId {
    (random.choice(accounts.keys().copied()))
        .unwrap_or_else(|| AccountId(random.u64(..ACCOUNT_COUNT)))
}

fn draw_location(accounts: &AccountTable, random: &mut Rng) -> Location {
    match random.bool() {
        true => Location::Cell(random.u32(..CELL_COUNT)),
        false => Location::Account(draw_resident(accounts, random)),
    }
}

fn draw_assets(random: &mut Rng) -> AssetSelection {
    let key = (random.u8(..4) == 0).then(|| (KEYS[random.usize(..2)].to_owned(), None));
    AssetSelection {
        entries: key.into_iter().collect(),
        ..AssetSelection::from_amount(QuantityId(random.u16(..2)), random.u64(1..200))
    }
}

pub(super) fn draw_batch(accounts: &AccountTable, random: &mut Rng) -> CommandBatch {
    let mut batch = CommandBatch::new("test".to_owned());
    for _ in 0..2 {
        let operation = FlatOperation::Move {
            from: draw_location(accounts, random),
            to: draw_location(accounts, random),
            quantity: QuantityId(random.u16(..2)),
            amount: random.u64(..300),
        };
        batch.push_operations(draw_key(random), &[operation]);
    }
    batch
}

pub(super) fn draw_command(accounts: &AccountTable, random: &mut Rng) -> Command {
    let key = draw_key(random);
    let operations = (0..random.usize(1..3)).map(|_| draw_operation(accounts, random));
    let mut operations = Vec::from_iter(operations);
    operations.extend((random.u8(..4) == 0).then(|| Operation::Memo("gift".to_owned())));
    Command {
        key,
        caller: "test".to_owned(),
        operations,
    }
}

fn draw_operation(accounts: &AccountTable, random: &mut Rng) -> Operation {
    let (account, to_account) = (
        draw_resident(accounts, random),
        AccountId(random.u64(..ACCOUNT_COUNT)),
    );
    let (from, to) = (
        draw_location(accounts, random),
        draw_location(accounts, random),
    );
    let (quantity, amount) = (QuantityId(random.u16(..2)), random.u64(..400));
    let (key, reason) = (KEYS[random.usize(..2)].to_owned(), "craft".to_owned());
    let (offer, expected_version) = (OfferId(random.u64(..3)), None);
    let offers = accounts
        .get(&account)
        .map(|account| account.offers.get_received());
    match (
        random.u8(..16),
        offers.and_then(|offers| offers.first_key_value()),
    ) {
        (0..6, Some((&(from_account, offer), terms))) => Operation::AcceptOffer {
            account,
            from_account,
            offer,
            terms: terms.to_accepted_terms().into(),
        },
        (0, _) => Operation::Move {
            from,
            to,
            quantity,
            amount,
        },
        (1, _) => Operation::Source {
            to,
            quantity,
            amount,
            reason,
        },
        (2, _) => Operation::Sink {
            from,
            quantity,
            amount,
            reason,
        },
        (3, _) => Operation::Delete {
            account: Some(account),
            key,
            expected_version,
        },
        (4..8, _) => Operation::Put {
            account: (random.u8(..4) != 0).then_some(account),
            key,
            value: vec![7; random.usize(..5)].into(),
            expected_version,
        },
        (8 | 9, _) => Operation::Carry {
            account,
            to_region: RegionId(random.u32(..REGION_COUNT as u32)),
        },
        (10..13, _) => Operation::Transfer {
            account,
            to_account,
            assets: draw_assets(random),
        },
        (13, _) => Operation::CancelOffer { account, offer },
        _ => {
            let terms = OfferTerms {
                give: draw_assets(random),
                take: draw_assets(random),
                timeout_s: random.u32(1..4),
            };
            Operation::Offer {
                account,
                offer,
                to_account,
                terms: terms.into(),
            }
        }
    }
}
