// Calls every function of the C API on a one-node world of two 2 x 2 regions.
#define _POSIX_C_SOURCE 200809L  // NOLINT(bugprone-reserved-identifier)

#include <math.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "zinc_flux.h"

#define CHECK(condition) check_condition(condition, #condition, __LINE__)
#define CHECK_OK(call) CHECK((call) == ZF_STATUS_OK)
#define CHECK_FAILURE(call, status, text) CHECK(is_failure(call, ZF_STATUS_##status, text))

static const char* const kWorldId = "0b9f5c1e-7a52-4f0c-9d3e-5d1c2a6b8e01";
static const uint16_t kOre = 0;
static const uint64_t kAccount = 42;
static const uint32_t kTimeoutMs = 60000;

static void check_condition(int condition, const char* text, int line) {
  if (!condition) {
    printf("line %d: %s is false; latest error: %s\n", line, text, zf_get_error_message());
    exit(1);
  }
}

static int is_failure(ZfStatus status, ZfStatus expected_status, const char* expected_text) {
  return status == expected_status && strstr(zf_get_error_message(), expected_text) != NULL;
}

// Polls with a capacity of 1, so the library must keep the remaining events.
static ZfEvent wait_for_event(const ZfNode* node, ZfEventKind kind) {
  ZfEvent event;
  size_t event_count = 0;
  for (uint32_t poll_count = 0; event_count == 0 || event.kind != kind; ++poll_count) {
    CHECK(poll_count < kTimeoutMs);
    nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
    CHECK_OK(zf_node_poll_events(node, &event, 1, &event_count));
  }
  return event;
}

static void wait_for_regions(const ZfNode* node) {
  const uint32_t first_region = wait_for_event(node, ZF_EVENT_KIND_REGION_ACQUIRED).region;
  CHECK(wait_for_event(node, ZF_EVENT_KIND_REGION_ACQUIRED).region == 1 - first_region);
}

static ZfTick* begin_tick(const ZfNode* node, uint32_t region) {
  ZfBatch* batch = NULL;
  ZfTick* tick = NULL;
  CHECK_OK(zf_node_begin_batch(node, &batch));
  CHECK_OK(zf_batch_begin_tick(batch, region, &tick));
  CHECK_FAILURE(zf_batch_begin_tick(batch, region, &tick), ALREADY_OPEN, "open tick");
  CHECK_FAILURE(zf_batch_begin_tick(batch, 9, &tick), NOT_LEADER, "region 9");
  CHECK_OK(zf_batch_end(batch));
  return tick;
}

static void commit_tick(const ZfNode* node, ZfTick* tick) {
  ZfCommitId commit_id;
  CHECK_OK(zf_tick_commit(tick, &commit_id));
  CHECK(wait_for_event(node, ZF_EVENT_KIND_TICK_COMMITTED).commit_id.index == commit_id.index);
}

static int has_cells(const ZfTick* tick, const uint64_t expected_cells[4]) {
  ZfColumnView cells;
  CHECK_OK(zf_tick_get_cells(tick, kOre, &cells));
  return cells.length == 4 && memcmp(cells.values, expected_cells, 4 * sizeof(uint64_t)) == 0;
}

static ZfNode* test_start_and_creation(const char* data_dir) {
  ZfNode* node = NULL;
  CHECK(zf_get_abi_version() == ZF_ABI_VERSION);
  CHECK_OK(zf_enable_logging("error"));
  CHECK(zf_enable_logging("error") == ZF_STATUS_REFUSED);
  CHECK_FAILURE(zf_node_start("missing.toml", &node), INVALID_ARGUMENT, "missing.toml");
  CHECK_FAILURE(zf_node_start("\xff", &node), INVALID_ARGUMENT, "invalid utf-8");
  CHECK_FAILURE(zf_node_start_embedded("7", data_dir, &node), INVALID_ARGUMENT, "world_id \"7\"");
  CHECK_OK(zf_node_start_embedded(kWorldId, data_dir, &node));
  CHECK_FAILURE(zf_node_start_embedded(kWorldId, data_dir, &node), START_FAILED, data_dir);
  CHECK(raise(SIGPIPE) == 0);

  const ZfQuantity ore = {.name = "ore",
                          .escrow_bound = 50,
                          .initial_cells = (uint64_t[]){100, 200, 300, 400, 1, 2, 3, 4}};
  ZfWorld world = {.name = "test",
                   .node_count = 1,
                   .row_count = 1,
                   .region_width = 2,
                   .region_height = 2,
                   .tick_hz = 5,
                   .quantities = &ore,
                   .quantity_count = 1};
  CHECK_FAILURE(zf_node_create_world(node, &world, kTimeoutMs), INVALID_ARGUMENT, "column_count");
  world.column_count = 2;
  CHECK_OK(zf_node_create_world(node, &world, kTimeoutMs));
  wait_for_regions(node);
  CHECK_OK(zf_node_check_running(node));
  CHECK_OK(zf_node_set_region_ready(node, 0, true));
  CHECK_OK(zf_node_reload_certificates(node));
  uint32_t pending_count = 0;
  CHECK_FAILURE(zf_node_set_checkpoint_mode(node, "ore", 2, &pending_count), INVALID_ARGUMENT,
                "mode 2");
  CHECK_FAILURE(zf_node_set_checkpoint_mode(node, "tin", 0, &pending_count), REFUSED, "tin");
  CHECK_OK(zf_node_set_checkpoint_mode(node, "ore", ZF_CHECKPOINT_MODE_COVERED, &pending_count));
  CHECK(pending_count == 2);
  CHECK_FAILURE(zf_node_take_frame_shift(NULL, NULL), INVALID_ARGUMENT, "node is NULL");
  CHECK_FAILURE(zf_node_resign_region(NULL, 0), INVALID_ARGUMENT, "node is NULL");
  return node;
}

static void test_rejected_writes_change_nothing(const ZfNode* node) {
  ZfTick* tick = begin_tick(node, 0);
  ZfColumnView cells;
  uint64_t amounts[4] = {1, 1, 1, 1};
  const ZfFlux fluxes[] = {{0, 1, 60}, {0, 1, 60}};
  CHECK_FAILURE(zf_tick_apply_fluxes(tick, kOre, fluxes, 2), REFUSED, "exceeds balance 40");
  CHECK_FAILURE(zf_tick_apply_fluxes(tick, kOre, NULL, 2), INVALID_ARGUMENT, "fluxes is NULL");
  CHECK_FAILURE(zf_tick_apply_fluxes(tick, kOre, fluxes, SIZE_MAX), INVALID_ARGUMENT, "fluxes");
  CHECK_FAILURE(zf_tick_apply_deltas(tick, kOre, 0, (int64_t[]){1}, 1), INVALID_ARGUMENT,
                "sum to 1");
  CHECK_FAILURE(zf_tick_send(tick, 0, kOre, amounts, amounts + 1, 2, NULL), INVALID_ARGUMENT,
                "overlaps");
  CHECK_FAILURE(zf_tick_send(tick, 0, kOre, amounts, amounts + 1, 1, NULL), INVALID_ARGUMENT,
                "2 cell pairs");
  CHECK_FAILURE(zf_tick_set_rate(tick, NAN), INVALID_ARGUMENT, "tick_hz NaN");
  CHECK_FAILURE(zf_tick_get_cells(tick, 3, &cells), INVALID_ARGUMENT, "quantity 3");
  CHECK_FAILURE(zf_tick_get_halo(tick, 1, kOre, &cells), INVALID_ARGUMENT, "link 1");
  CHECK_FAILURE(zf_tick_get_halo(tick, 0, kOre, &cells), NOT_FOUND, "no halo");
  CHECK_OK(zf_tick_get_cells(tick, kOre, &cells));
  CHECK_FAILURE(zf_tick_apply_sinks(tick, kOre, "decay", 0, cells.values, 4), INVALID_ARGUMENT,
                "overlaps");
  CHECK_FAILURE(zf_tick_send(tick, 0, kOre, amounts, (uint64_t*)cells.values, 2, NULL),
                INVALID_ARGUMENT, "accepted_amounts overlaps");
  CHECK_FAILURE(zf_tick_apply_limited_fluxes(tick, kOre, (ZfFlux*)cells.values, 1),
                INVALID_ARGUMENT, "fluxes overlaps");
  CHECK_OK(zf_tick_apply_fluxes(tick, kOre, NULL, 0));
  CHECK(has_cells(tick, (uint64_t[]){100, 200, 300, 400}));
  CHECK_OK(zf_tick_apply_fluxes(tick, kOre, fluxes, 1));
  CHECK_OK(zf_tick_roll_back(tick, false));
}

static void test_interior_writes(const ZfNode* node) {
  ZfTick* tick = begin_tick(node, 0);
  ZfRegionView region;
  CHECK_OK(zf_tick_get_region(tick, &region));
  CHECK(region.tick == 1 && region.cell_count == 4 && region.link_count == 1);
  uint16_t quantity = 9;
  CHECK_FAILURE(zf_tick_find_quantity(tick, "gold", &quantity), NOT_FOUND, "gold");
  CHECK_OK(zf_tick_find_quantity(tick, "ore", &quantity));
  ZfFlux flux = {.from = 0, .to = 1, .amount = 999};
  CHECK_OK(zf_tick_apply_limited_fluxes(tick, quantity, &flux, 1));
  CHECK(flux.amount == 100);
  uint64_t value = 0;
  CHECK_OK(zf_tick_get_cell(tick, kOre, 1, &value));
  CHECK(value == 300);
  CHECK_FAILURE(zf_tick_get_cell(tick, kOre, 4, &value), INVALID_ARGUMENT, "cell 4");
  ZfCellValue cells[2];
  size_t cell_count = 0;
  CHECK_OK(zf_tick_list_nonzero_cells(tick, kOre, cells, 2, &cell_count));
  CHECK(cell_count == 3 && cells[0].cell == 1 && cells[1].cell == 2 && cells[1].value == 300);
  CHECK_OK(zf_tick_apply_deltas(tick, kOre, 2, (int64_t[]){-5, 5}, 2));
  CHECK_OK(zf_tick_apply_sources(tick, kOre, "meteor", 0, (uint64_t[]){30}, 1));
  CHECK_OK(zf_tick_apply_sinks(tick, kOre, "decay", 3, (uint64_t[]){5}, 1));
  CHECK_OK(zf_tick_apply_deferred_sources(tick, kOre, "rain", 1, (uint64_t[]){7, 2}, 2));
  CHECK(has_cells(tick, (uint64_t[]){30, 307, 297, 400}));
  CHECK_OK(zf_tick_apply_deferred_sinks(tick, kOre, "evaporation", 1, (uint64_t[]){7, 2}, 2));
  CHECK_OK(zf_tick_apply_rewindable_sources(tick, kOre, "sunlight", 0, (uint64_t[]){4}, 1));
  CHECK(has_cells(tick, (uint64_t[]){34, 300, 295, 400}));
  CHECK_OK(zf_tick_apply_rewindable_sinks(tick, kOre, "radiation", 0, (uint64_t[]){4}, 1));
  const uint64_t amounts[] = {1, UINT64_MAX};
  CHECK_FAILURE(zf_tick_apply_rewindable_sources(tick, kOre, "sunlight", 0, amounts, 2), REFUSED,
                "cell 1");
  CHECK_FAILURE(zf_tick_apply_rewindable_sinks(tick, kOre, "radiation", 0, amounts, 2), REFUSED,
                "cell 1");
  CHECK_FAILURE(zf_tick_apply_rewindable_sources(tick, kOre, "", 0, amounts, 1), INVALID_ARGUMENT,
                "reason");
  CHECK_FAILURE(zf_tick_apply_rewindable_sinks(tick, kOre, "radiation", 0, NULL, 1),
                INVALID_ARGUMENT, "NULL");
  CHECK(has_cells(tick, (uint64_t[]){30, 300, 295, 400}));
  commit_tick(node, tick);
}

static void test_border(const ZfNode* node) {
  ZfTick* tick = begin_tick(node, 0);
  ZfLinkView link;
  CHECK_OK(zf_tick_get_link(tick, 0, &link));
  CHECK(link.peer == 1 && link.local_cells[1] == 3 && link.peer_cells[1] == 2);
  ZfEscrow escrow;
  CHECK_OK(zf_tick_get_escrow(tick, 0, kOre, &escrow));
  CHECK(escrow.units == 0 && escrow.capacity == 50 && escrow.bound == 50);
  CHECK_OK(zf_tick_set_link_bound(tick, 0, kOre, 40));
  uint64_t accepted_amounts[2] = {0};
  ZfSendSummary summary;
  CHECK_OK(zf_tick_send(tick, 0, kOre, (uint64_t[]){60, 20}, accepted_amounts, 2, &summary));
  CHECK(summary.is_throttled && summary.accepted_total == 40 && accepted_amounts[0] == 30);
  CHECK_OK(zf_tick_publish_halo(tick, kOre));
  commit_tick(node, tick);

  tick = begin_tick(node, 1);
  for (uint32_t tick_count = 0; !has_cells(tick, (uint64_t[]){31, 2, 13, 4}); ++tick_count) {
    CHECK(tick_count < kTimeoutMs);
    commit_tick(node, tick);
    tick = begin_tick(node, 1);
  }
  ZfColumnView halo;
  CHECK_OK(zf_tick_get_halo(tick, 0, kOre, &halo));
  CHECK(halo.length == 2 && halo.values[0] == 270 && halo.values[1] == 390);
  CHECK_OK(zf_tick_set_rate(tick, 2.5));
  CHECK_OK(zf_tick_commit(tick, NULL));
  CHECK(wait_for_event(node, ZF_EVENT_KIND_TICK_RATE_CHANGED).tick_hz == 2.5);

  tick = begin_tick(node, 1);
  CHECK_FAILURE(zf_tick_set_wake_rates(tick, 0, 10, 0), INVALID_ARGUMENT, "tick_hz 0");
  CHECK_OK(zf_tick_set_wake_rates(tick, 30, 10, 60));
  CHECK_OK(zf_tick_keep_awake(tick));
  CHECK_OK(zf_tick_commit(tick, NULL));
  CHECK(wait_for_event(node, ZF_EVENT_KIND_TICK_RATE_CHANGED).tick_hz == 30);
  tick = begin_tick(node, 1);
  ZfWakeView wake;
  CHECK_OK(zf_tick_get_wake_state(tick, &wake));
  CHECK(wake.is_occupied && wake.neighboring_hz == 10 && wake.empty_hz == 2.5);
  CHECK_OK(zf_tick_set_wake_rates(tick, 0, 0, 0));
  CHECK_OK(zf_tick_commit(tick, NULL));
  CHECK(wait_for_event(node, ZF_EVENT_KIND_TICK_RATE_CHANGED).tick_hz == 2.5);
}

static ZfReply* execute_command(const ZfNode* node, const ZfCommand* command) {
  ZfReply* reply = NULL;
  CHECK_OK(zf_node_submit_commands(node, 0, command, 1, &reply));
  CHECK_FAILURE(zf_reply_check_applied(reply, 0), PENDING, "pending");
  CHECK_OK(zf_reply_wait(reply, kTimeoutMs));
  return reply;
}

static ZfClaim claim_account(const ZfNode* node) {
  const uint64_t account = kAccount;
  ZfReply* reply = NULL;
  ZfClaim claim;
  CHECK_OK(zf_node_claim_accounts(node, 0, &account, 1, &reply));
  CHECK_OK(zf_reply_wait(reply, kTimeoutMs));
  CHECK_FAILURE(zf_reply_get_claim(reply, 1, &claim), INVALID_ARGUMENT, "account_index 1");
  CHECK_OK(zf_reply_get_claim(reply, 0, &claim));
  zf_reply_free(reply);
  return claim;
}

static void test_commands(const ZfNode* node) {
  const ZfLocation account = {.kind = ZF_LOCATION_ACCOUNT, .id = kAccount};
  const ZfOperation operations[] = {
      {.kind = ZF_OPERATION_MOVE,
       .amount = 7,
       .location = {ZF_LOCATION_CELL, 2},
       .destination = account},
      {.kind = ZF_OPERATION_SOURCE, .amount = 3, .location = account, .reason = "quest"},
      {.kind = ZF_OPERATION_SINK, .amount = 1, .location = account, .reason = "crafting"},
      {.kind = ZF_OPERATION_PUT,
       .location = account,
       .key = "item",
       .value = (const uint8_t*)"sword",
       .value_length = 5},
      {.kind = ZF_OPERATION_GET, .location = account, .key = "item"},
      {.kind = ZF_OPERATION_REQUIRE_ACCOUNT, .location = account},
      {.kind = ZF_OPERATION_DELETE, .key = "absent", .has_expected_version = true},
      {.kind = ZF_OPERATION_CARRY, .location = account, .to_region = 1},
      {.kind = 99}};
  ZfCommand command = {.caller = "test", .operations = operations, .operation_count = 9};
  ZfReply* reply = NULL;
  ZfTick* tick = begin_tick(node, 0);
  CHECK_FAILURE(zf_tick_execute_commands(tick, &command, 1, &reply), INVALID_ARGUMENT, "version 7");
  CHECK_OK(zf_node_generate_command_key(node, &command.key));
  CHECK_FAILURE(zf_tick_execute_commands(tick, &command, 1, &reply), INVALID_ARGUMENT, "kind 99");
  command.operation_count = 8;
  CHECK_OK(zf_tick_execute_commands(tick, &command, 1, &reply));
  CHECK_FAILURE(zf_reply_check_applied(reply, 0), UNAVAILABLE, "account registry");
  zf_reply_free(reply);
  CHECK_OK(zf_tick_commit(tick, NULL));
  CHECK(claim_account(node).is_claimed);
  tick = begin_tick(node, 0);
  CHECK_OK(zf_tick_execute_commands(tick, &command, 1, &reply));
  CHECK_OK(zf_reply_check_applied(reply, 0));
  CHECK_FAILURE(zf_reply_check_applied(reply, 1), INVALID_ARGUMENT, "command_index 1");
  zf_reply_free(reply);
  CHECK_OK(zf_tick_commit(tick, NULL));
  const ZfEvent arrival = wait_for_event(node, ZF_EVENT_KIND_ACCOUNT_ARRIVED);
  CHECK(arrival.region == 1 && arrival.account == kAccount && arrival.from_region == 0);

  ZfCommandResult result;
  bool is_loaded = false;
  CHECK_OK(zf_tick_request_account_state(tick, kAccount, &is_loaded));
  CHECK(is_loaded);
  ZfStateView item;
  reply = execute_command(node, &command);
  CHECK_OK(zf_reply_get_command_result(reply, 0, &result));
  CHECK(result.outcome == ZF_OUTCOME_APPLIED && result.is_duplicate);
  CHECK_OK(zf_reply_get_output(reply, 0, 4, &item));
  CHECK(item.value_length == 5 && memcmp(item.value, "sword", 5) == 0);
  zf_reply_free(reply);

  command.operation_count = 1;
  reply = execute_command(node, &command);
  CHECK_FAILURE(zf_reply_get_command_result(reply, 0, &result), KEY_REUSED, "different");
  zf_reply_free(reply);

  CHECK_OK(zf_node_generate_command_key(node, &command.key));
  reply = execute_command(node, &command);
  CHECK_OK(zf_reply_get_command_result(reply, 0, &result));
  CHECK(result.outcome == ZF_OUTCOME_ACCOUNT_MOVED && result.to_region == 1);
  CHECK_FAILURE(zf_reply_check_applied(reply, 0), REFUSED, "is in region 1");
  zf_reply_free(reply);
  const ZfClaim claim = claim_account(node);
  CHECK(!claim.is_claimed && claim.region == 1);
}

static void test_account_reads(const ZfNode* node) {
  ZfReply* reply = NULL;
  ZfAccountLookup lookup;
  uint64_t values[2] = {1, 1};
  CHECK_OK(zf_node_read_account(node, 1, kAccount, &reply));
  CHECK_OK(zf_reply_wait(reply, kTimeoutMs));
  CHECK_OK(zf_reply_get_account(reply, values, 2, &lookup));
  CHECK(lookup.presence == ZF_PRESENCE_PRESENT && values[0] == 9 && values[1] == 0);
  zf_reply_free(reply);

  ZfTick* tick = begin_tick(node, 1);
  size_t account_count = 0;
  CHECK_OK(zf_tick_list_accounts(tick, 0, values, 2, &account_count));
  CHECK(account_count == 1 && values[0] == kAccount);
  CHECK_OK(zf_tick_get_balances(tick, kAccount, values, 1));
  CHECK(values[0] == 9);
  CHECK_FAILURE(zf_tick_get_balances(tick, 7, values, 1), NOT_FOUND, "account 7");
  ZfStateView item;
  CHECK_OK(zf_tick_get_state(tick, &kAccount, "item", &item));
  CHECK(item.version > 0 && item.value_length == 5);
  CHECK_OK(zf_tick_get_state(tick, NULL, "item", &item));
  CHECK(item.version == 0);
  CHECK_OK(zf_tick_roll_back(tick, false));
}

static void test_audit(const ZfNode* node) {
  ZfBalance ore;
  ZfAudit audit;
  CHECK_OK(zf_node_run_audit(node, &ore, 1, &audit));
  CHECK(audit.verdict == ZF_VERDICT_BALANCED && audit.quantity_count == 1);
  CHECK(ore.initial.low == 1010 && ore.sources.low == 46 && ore.sinks.low == 19);
  CHECK(ore.cells.low == 1028 && ore.accounts.low == 9 && ore.escrow.low == 0);
}

static void apply_operations(const ZfNode* node, ZfTick* tick, const ZfOperation* operations,
                             size_t operation_count) {
  ZfCommand command = {
      .caller = "test", .operations = operations, .operation_count = operation_count};
  ZfReply* reply = NULL;
  CHECK_OK(zf_node_generate_command_key(node, &command.key));
  CHECK_OK(zf_tick_execute_commands(tick, &command, 1, &reply));
  CHECK_OK(zf_reply_check_applied(reply, 0));
  zf_reply_free(reply);
}

static void check_offer(const ZfTick* tick, uint64_t account) {
  ZfReply* reply = NULL;
  ZfOffer offer;
  ZfOfferEntry entry;
  uint64_t price = 0;
  CHECK_OK(zf_tick_read_account(tick, account, &reply));
  CHECK_OK(zf_reply_get_offer(reply, 0, &offer));
  CHECK(offer.id == 9 && offer.from_account == kAccount && offer.give_entry_count == 1);
  CHECK_OK(zf_reply_get_offer_amounts(reply, 0, true, &price, 1));
  CHECK_OK(zf_reply_get_offer_entry(reply, 0, 0, &entry));
  CHECK(price == 4 && entry.key_length == 4 && entry.view.value_length == 5);
  CHECK_FAILURE(zf_reply_get_offer(reply, 1, &offer), NOT_FOUND, "offer_index 1");
  zf_reply_free(reply);
}

static void test_trade(const ZfNode* node) {
  const ZfLocation seller = {ZF_LOCATION_ACCOUNT, kAccount};
  const ZfLocation buyer = {ZF_LOCATION_ACCOUNT, 7};
  ZfReply* reply = NULL;
  CHECK_OK(zf_node_claim_accounts(node, 1, &buyer.id, 1, &reply));
  CHECK_OK(zf_reply_wait(reply, kTimeoutMs));
  zf_reply_free(reply);

  const ZfAssets ore = {.amounts = (uint64_t[]){4}, .amount_count = 1};
  const ZfAssets item = {.entries = &(ZfEntrySelector){.key = "item"}, .entry_count = 1};
  const ZfTrade gift = {.give = ore};
  const ZfTrade sale = {.offer = 9, .give = item, .take = ore, .timeout_s = 600};
  const ZfTrade cancelled_sale = {.offer = 8, .give = item, .take = ore, .timeout_s = 600};
  const ZfTrade* trades[] = {&gift, &cancelled_sale, &cancelled_sale, &sale};
  ZfOperation operations[] = {
      {.kind = ZF_OPERATION_PUT, .location = buyer, .key = "name"},
      {.kind = ZF_OPERATION_TRANSFER, .location = seller, .destination = buyer},
      {.kind = ZF_OPERATION_OFFER, .location = seller, .destination = buyer},
      {.kind = ZF_OPERATION_CANCEL_OFFER, .location = seller},
      {.kind = ZF_OPERATION_OFFER, .location = seller, .destination = buyer},
      {.kind = ZF_OPERATION_ACCEPT_OFFER, .location = buyer, .destination = seller},
      {.kind = ZF_OPERATION_CLOSE_ACCOUNT, .location = buyer},
      {.kind = ZF_OPERATION_MEMO, .reason = "sale 9"}};
  for (size_t index = 1; index < 5; ++index) {
    operations[index].value = (const uint8_t*)trades[index - 1];
    operations[index].value_length = sizeof(ZfTrade);
  }
  const ZfAcceptedEntry sword = {"item", (const uint8_t*)"sword", 5};
  const ZfAcceptance acceptance = {.offer = 9, .entries = &sword, .entry_count = 1, .take = ore};
  operations[5].value = (const uint8_t*)&acceptance;
  operations[5].value_length = sizeof(acceptance);
  ZfTick* tick = begin_tick(node, 1);
  apply_operations(node, tick, operations, 5);
  check_offer(tick, buyer.id);
  apply_operations(node, tick, &operations[5], 3);
  uint64_t balance = 0;
  CHECK_OK(zf_tick_get_balances(tick, kAccount, &balance, 1));
  CHECK(balance == 9);
  CHECK_FAILURE(zf_tick_read_account(tick, buyer.id, &reply), NOT_FOUND, "account 7");
  CHECK_OK(zf_tick_commit(tick, NULL));
  CHECK(wait_for_event(node, ZF_EVENT_KIND_ACCOUNT_NOTIFIED).account == buyer.id);
}

static void test_quantizer(void) {
  ZfQuantizer* quantizer = NULL;
  CHECK_FAILURE(zf_quantizer_create(1, 0, &quantizer), INVALID_ARGUMENT, "unit_scale 0");
  CHECK_FAILURE(zf_quantizer_create(SIZE_MAX, 1, &quantizer), INVALID_ARGUMENT, "element_count");
  CHECK_OK(zf_quantizer_create(1, 10, &quantizer));
  int64_t signed_amount = 0;
  uint64_t amount = 0;
  CHECK_OK(zf_quantizer_quantize_signed(quantizer, (double[]){-0.25}, &signed_amount, 1));
  CHECK_FAILURE(zf_quantizer_quantize_unsigned(quantizer, (double[]){NAN}, &amount, 1),
                INVALID_ARGUMENT, "NaN");
  CHECK_OK(zf_quantizer_quantize_unsigned(quantizer, (double[]){0.5}, &amount, 1));
  CHECK(signed_amount == -2 && amount == 4);
  zf_quantizer_free(quantizer);
}

// An open tick keeps the commands from being executed, so that they exhaust their caller's credit.
static void test_overload(const ZfNode* node) {
  static const uint8_t value[60000];
  const ZfOperation put = {
      .kind = ZF_OPERATION_PUT, .key = "large", .value = value, .value_length = sizeof(value)};
  ZfCommand commands[200];
  for (size_t index = 0; index < 200; index++) {
    commands[index] = (ZfCommand){.caller = "test", .operations = &put, .operation_count = 1};
    CHECK_OK(zf_node_generate_command_key(node, &commands[index].key));
  }
  ZfReply* replies[2] = {NULL, NULL};
  uint32_t delay_ms = 0;
  ZfTick* tick = begin_tick(node, 0);
  CHECK_OK(zf_node_submit_commands(node, 0, commands, 199, &replies[0]));
  CHECK_OK(zf_node_submit_commands(node, 0, &commands[199], 1, &replies[1]));
  CHECK_FAILURE(zf_reply_get_retry_delay_ms(replies[0], &delay_ms), PENDING, "pending");
  CHECK_FAILURE(zf_reply_wait(replies[1], kTimeoutMs), UNAVAILABLE, "did not execute");
  CHECK_OK(zf_reply_get_retry_delay_ms(replies[1], &delay_ms));
  CHECK(delay_ms > 0);
  CHECK_OK(zf_tick_roll_back(tick, false));
  CHECK_OK(zf_reply_wait(replies[0], kTimeoutMs));
  CHECK_OK(zf_reply_get_retry_delay_ms(replies[0], &delay_ms));
  CHECK(delay_ms == 0);
  zf_reply_free(replies[0]);
  zf_reply_free(replies[1]);
}

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 2);
  ZfNode* node = test_start_and_creation(arguments[1]);
  test_rejected_writes_change_nothing(node);
  test_interior_writes(node);
  test_border(node);
  test_commands(node);
  CHECK_OK(zf_node_shut_down(node));

  CHECK_OK(zf_node_start_embedded(kWorldId, arguments[1], &node));
  wait_for_regions(node);
  test_account_reads(node);
  test_audit(node);
  test_trade(node);
  test_quantizer();
  test_overload(node);

  ZfReply* replies[2] = {NULL, NULL};
  CHECK_OK(zf_node_read_account(node, 1, kAccount, &replies[0]));
  CHECK_OK(zf_reply_wait(replies[0], kTimeoutMs));
  ZfTick* tick = begin_tick(node, 1);
  CHECK_OK(zf_tick_read_account(tick, kAccount, &replies[1]));
  CHECK_OK(zf_reply_wait(replies[1], 0));
  CHECK_OK(zf_tick_roll_back(tick, false));

  ZfBatch* batch = NULL;
  CHECK_OK(zf_node_begin_batch(node, &batch));
  CHECK_OK(zf_batch_begin_tick(batch, 0, &tick));
  CHECK_OK(zf_node_shut_down(node));
  for (size_t index = 0; index < 2; index++) {
    ZfAccountLookup lookup;
    CHECK_FAILURE(zf_reply_wait(replies[index], 0), UNAVAILABLE, "has shut down");
    CHECK_FAILURE(zf_reply_get_account(replies[index], NULL, 0, &lookup), UNAVAILABLE, "shut");
    zf_reply_free(replies[index]);
  }
  ZfColumnView cells;
  CHECK_FAILURE(zf_tick_get_cells(tick, 0, &cells), NOT_LEADER, "has shut down");
  CHECK_FAILURE(zf_tick_publish_halo(tick, 0), NOT_LEADER, "has shut down");
  CHECK_FAILURE(zf_tick_commit(tick, NULL), NOT_LEADER, "region 0");
  CHECK_FAILURE(zf_batch_begin_tick(batch, 0, &tick), NOT_LEADER, "region 0");
  CHECK_OK(zf_batch_end(batch));
  return 0;
}
