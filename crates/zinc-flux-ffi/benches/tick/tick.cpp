// Prints the median nanoseconds per tick of the lake, and the final units of region 0.
#include <algorithm>
#include <chrono>
#include <iostream>
#include <numeric>
#include <string>
#include <thread>

#include "lake.hpp"

namespace {

void wait_for_events(const ZfNode* node, ZfEventKind kind) {
  ZfEvent event{};
  for (uint32_t event_count = 0; event_count < kRegionCount;) {
    if (get_output<size_t>(zf_node_poll_events, node, &event, 1U) == 0) {
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    } else if (event.kind == kind) {
      ++event_count;
    }
  }
}

void run_frame(const ZfNode* node, std::vector<LakePhysics>& regions) {
  const auto batch = create_handle<ZfBatch>(zf_node_begin_batch, node);
  for (uint32_t region = 0; region < kRegionCount; ++region) {
    auto tick = create_handle<ZfTick>(zf_batch_begin_tick, batch.get(), region);
    regions[region].run_tick(tick.get());
    check_status(zf_tick_commit(tick.release(), nullptr));
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) {
    throw std::invalid_argument("usage: tick WORLD_ID DATA_DIR FRAME_COUNT");
  }
  const auto node = create_handle<ZfNode>(zf_node_start_embedded, arguments[1], arguments[2]);
  create_lake(node.get(), 1);
  wait_for_events(node.get(), ZF_EVENT_KIND_REGION_ACQUIRED);
  std::vector<LakePhysics> regions(kRegionCount);
  std::vector<std::chrono::nanoseconds> durations(std::stoul(arguments[3]));
  for (auto& duration : durations) {
    const auto start_time = std::chrono::steady_clock::now();
    run_frame(node.get(), regions);
    duration = std::chrono::steady_clock::now() - start_time;
    wait_for_events(node.get(), ZF_EVENT_KIND_TICK_COMMITTED);
  }
  std::ranges::sort(durations);
  const auto batch = create_handle<ZfBatch>(zf_node_begin_batch, node.get());
  const auto tick = create_handle<ZfTick>(zf_batch_begin_tick, batch.get(), 0U);
  const auto cells = get_output<ZfColumnView>(zf_tick_get_cells, tick.get(), kWater);
  std::cout << durations.at(durations.size() / 2).count() / kRegionCount << ' '
            << std::accumulate(cells.values, cells.values + cells.length, uint64_t{0}) << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
