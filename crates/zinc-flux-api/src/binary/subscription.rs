//! The messages of a subscription: a tag, the index of a region in the request, and its values or problem.

use std::sync::Arc;

use zinc_flux_ledger::cell_runs::RunReader;

use super::field::{Field, to_length};
use super::{MessageError, write_message};
use crate::{Problem, SubscriptionRequest};

const VALUES_TAG: u8 = 0;
const PROBLEM_TAG: u8 = 1;

/// Appends the message with the runs that `write_runs` appends.
pub fn encode_region_values(
    index: usize,
    (tick, writer_id): (u64, u32),
    output: &mut Vec<u8>,
    write_runs: impl FnOnce(&mut Vec<u8>),
) {
    write_message(output, |output| {
        output.push(VALUES_TAG);
        to_length(index).write(output);
        tick.write(output);
        writer_id.write(output);
        write_runs(output);
    });
}

/// Appends the message that says why a region has no new values.
pub fn encode_region_problem(index: usize, problem: &Problem, output: &mut Vec<u8>) {
    write_message(output, |output| {
        output.push(PROBLEM_TAG);
        to_length(index).write(output);
        serde_json::to_writer(output, problem).expect("API types serialize to JSON");
    });
}

/// The subscribed cells of one region after one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiveRegion {
    /// The region's ID.
    pub region: u32,
    /// The number of that tick.
    pub tick: u64,
    /// It changes when the region fails over or moves. A failover can rewind interior flow.
    pub writer_id: u32,
    /// Why the values are outdated or absent. Status 503 passes; any other is final.
    pub problem: Option<Box<Problem>>,
    quantities: Arc<[String]>,
    cell_count: usize,
    /// By quantity and range. It is empty before the first values.
    values: Vec<u64>,
}

impl LiveRegion {
    /// Returns the values of the region's ranges in their order, unless the subscription lacks
    /// `quantity` or the region has not answered yet.
    pub fn get_cells(&self, quantity: &str) -> Option<&[u64]> {
        let index = self.quantities.iter().position(|name| name == quantity)?;
        self.values.chunks(self.cell_count).nth(index)
    }

    fn apply_values(&mut self, mut input: &[u8]) -> Result<(), MessageError> {
        (self.tick, self.writer_id) = (Field::read(&mut input)?, Field::read(&mut input)?);
        self.problem = None;
        (self.values).resize(self.quantities.len() * self.cell_count, 0);
        let mut reader = RunReader::new(input, self.values.len());
        while let Some(run) = reader.read_run().map_err(MessageError::new)? {
            run.apply_to(&mut self.values[run.positions.clone()]);
        }
        Ok(())
    }
}

/// Applies the messages of a subscription's connections.
pub struct SubscriptionDecoder {
    regions: Vec<Arc<LiveRegion>>,
    has_changed: bool,
}

impl SubscriptionDecoder {
    /// Fails unless `request` is within the limits.
    pub fn new(request: &SubscriptionRequest) -> Result<Self, String> {
        request.check_limits()?;
        let quantities = Arc::<[String]>::from(&request.quantities[..]);
        let regions = request.regions.iter().map(|selection| LiveRegion {
            region: selection.region,
            tick: 0,
            writer_id: 0,
            problem: None,
            quantities: quantities.clone(),
            cell_count: selection.count_cells(),
            values: Vec::new(),
        });
        Ok(Self {
            regions: regions.map(Arc::new).collect(),
            has_changed: false,
        })
    }

    /// Applies the `body` of a message. If that ends an update with a change, returns every region.
    pub fn apply_message(
        &mut self,
        mut body: &[u8],
    ) -> Result<Option<Vec<Arc<LiveRegion>>>, MessageError> {
        let Some(&tag) = body.split_off_first() else {
            return Ok(std::mem::take(&mut self.has_changed).then(|| self.regions.clone()));
        };
        if let VALUES_TAG | PROBLEM_TAG = tag {
            let index = u32::read(&mut body)?;
            let region = (self.regions.get_mut(index as usize).map(Arc::make_mut))
                .ok_or_else(|| MessageError::new(format_args!("no region has index {index}")))?;
            match tag {
                VALUES_TAG => region.apply_values(body)?,
                _ => {
                    region.problem = Some(serde_json::from_slice(body).map_err(MessageError::new)?)
                }
            }
            self.has_changed = true;
        }
        Ok(None)
    }
}
