// A game server with its own 60 Hz loop: one node of the lake, and one player who collects water.
#include <array>
#include <chrono>
#include <csignal>
#include <future>
#include <iostream>
#include <map>
#include <span>
#include <string>
#include <thread>

#include "lake.hpp"

namespace {

using Clock = std::chrono::steady_clock;
constexpr auto kFramePeriod = std::chrono::nanoseconds(std::chrono::seconds(1)) / 60;

volatile std::sig_atomic_t stop_signal = 0;

// Moves one unit per command from a cell of region 0 to an account, without blocking the loop.
class Player {
 public:
  explicit Player(uint64_t account) : account_(account) {}

  void run_frame(const ZfNode* node) {
    ZfStatus status = reply_ ? zf_reply_wait(reply_.get(), 0) : ZF_STATUS_OK;
    if (status == ZF_STATUS_PENDING) {
      return;
    }
    if (reply_ && status != ZF_STATUS_UNAVAILABLE) {
      check_status(status);
      status = zf_reply_check_applied(reply_.get(), 0);
      if (status == ZF_STATUS_OK) {
        std::cout << "collected " << ++collected_units_ << '\n' << std::flush;
      }
    }
    // If the request or its command is unavailable, the outcome is unknown: keep the key.
    if (status != ZF_STATUS_UNAVAILABLE) {
      key_ = get_output<ZfCommandKey>(zf_node_generate_command_key, node);
    }
    submit_command(node);
  }

 private:
  void submit_command(const ZfNode* node) {
    ZfOperation move{};
    move.kind = ZF_OPERATION_MOVE;
    move.quantity = kWater;
    move.amount = 1;
    move.location = {.kind = ZF_LOCATION_CELL, .id = 0};
    move.destination = {.kind = ZF_LOCATION_ACCOUNT, .id = account_};
    const ZfCommand command{
        .key = key_, .caller = "game-server", .operations = &move, .operation_count = 1};
    reply_ = create_handle<ZfReply>(zf_node_submit_commands, node, 0U, &command, 1U);
  }

  uint64_t account_;
  uint64_t collected_units_ = 0;
  ZfCommandKey key_{};
  Handle<ZfReply> reply_;
};

// Ticks the regions that the node leads.
class RegionLoop {
 public:
  void handle_events(const ZfNode* node) {
    std::array<ZfEvent, 64> events{};
    while (const auto event_count =
               get_output<size_t>(zf_node_poll_events, node, events.data(), events.size())) {
      for (const ZfEvent& event : std::span(events).first(event_count)) {
        handle_event(event);
      }
    }
  }

  void run_due_ticks(const ZfNode* node) {
    const auto batch = create_handle<ZfBatch>(zf_node_begin_batch, node);
    for (auto& [id, region] : regions_) {
      region.due_tick_count = std::min(region.due_tick_count, 1.0) + region.ticks_per_frame;
      ZfTick* open_tick = nullptr;
      // After a failure, such as backpressure, the region is tried again in the next frame.
      if (region.due_tick_count >= 1 &&
          zf_batch_begin_tick(batch.get(), id, &open_tick) == ZF_STATUS_OK) {
        Handle<ZfTick> tick(open_tick);
        region.physics.run_tick(tick.get());
        // It fails only if the leadership has ended, which an event reports.
        zf_tick_commit(tick.release(), nullptr);
        region.due_tick_count -= 1;
      }
    }
  }

  [[nodiscard]] bool has_acquired_region() const { return has_acquired_region_; }

 private:
  struct Region {
    LakePhysics physics;
    double ticks_per_frame = 0;
    double due_tick_count = 0;
  };

  void handle_event(const ZfEvent& event) {
    if (event.kind == ZF_EVENT_KIND_REGION_ACQUIRED ||
        event.kind == ZF_EVENT_KIND_TICK_RATE_CHANGED) {
      regions_[event.region].ticks_per_frame =
          event.tick_hz * std::chrono::duration<double>(kFramePeriod).count();
      has_acquired_region_ = true;
    } else if (event.kind == ZF_EVENT_KIND_REGION_RELEASED) {
      regions_.erase(event.region);
    }
  }

  std::map<uint32_t, Region> regions_;
  bool has_acquired_region_ = false;
};

void run_frames(const ZfNode* node, uint64_t account, std::future<void> creation) {
  RegionLoop region_loop;
  Player player(account);
  for (auto frame_time = Clock::now(); stop_signal == 0;) {
    check_status(zf_node_check_running(node));
    if (creation.valid() && creation.wait_until(frame_time) == std::future_status::ready) {
      creation.get();
    }
    region_loop.handle_events(node);
    if (region_loop.has_acquired_region()) {
      player.run_frame(node);
    }
    region_loop.run_due_ticks(node);
    frame_time = std::max(frame_time + kFramePeriod, Clock::now());
    std::this_thread::sleep_until(frame_time);
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  const bool is_remote_host = argument_count > 1 && std::string(arguments[1]) == "--connect";
  if (is_remote_host) {
    --argument_count;
    ++arguments;
  }
  if (argument_count != 3 && (argument_count != 5 || std::string(arguments[3]) != "--create")) {
    std::cerr << "usage: game_server (NODE_CONFIG | --connect HOST_CONFIG) ACCOUNT [--create "
                 "NODE_COUNT]\n";
    return 2;
  }
  const uint64_t account = std::stoull(arguments[2]);
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int number) { stop_signal = number; });
  }
  check_status(zf_enable_logging("warn"));
  auto node = create_handle<ZfNode>(is_remote_host ? zf_node_connect : zf_node_start, arguments[1]);
  std::future<void> creation;
  if (argument_count == 5) {
    creation = std::async(std::launch::async, create_lake, node.get(), std::stoul(arguments[4]));
  }
  run_frames(node.get(), account, std::move(creation));
  check_status(zf_node_shut_down(node.release()));
  return 0;
} catch (const std::exception& error) {
  std::cerr << "game_server: " << error.what() << '\n';
  return 1;
}
