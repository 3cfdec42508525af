#include "web/writers.h"

#include "base/fail.h"
#include "client/catalog_copy.h"
#include "client/gateway_spool.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::web {
namespace {

std::filesystem::path slot_file_in(const std::filesystem::path& spool) {
  return spool / "serve-slot";
}

}  // namespace

Result<> Writers::use_kept_slot(std::string otherwise) {
  const std::filesystem::path file = slot_file_in(options_.spool);
  const Result<std::string> kept = read_whole_file(file);
  if (!kept && kept.error().code != ErrorCode::not_found) return fail(kept.error());
  if (kept && kept->empty())
    return fail(ErrorCode::damaged, "{} is empty: give --slot, or remove it", file.native());
  options_.slot = kept.value_or(std::move(otherwise));
  must_keep_slot_ = !kept;
  std::ignore = keep_slot();  // Each write tries again, and is told why.
  return {};
}

Result<> Writers::keep_slot() {
  const std::lock_guard lock(slot_mutex_);
  if (!must_keep_slot_) return {};
  Result<> kept = make_folders(options_.spool);
  if (kept) kept = replace_whole_file(slot_file_in(options_.spool), options_.slot);
  must_keep_slot_ = !kept;
  if (kept) return {};
  return fail(ErrorCode::unavailable,
              "the server takes no writes until its spool can keep its slot: {}",
              kept.error().message);
}

GatewayOptions Writers::options_for(const std::string& dataset) const {
  GatewayOptions options = options_;
  if (std::exchange(options.dataset, dataset) != dataset) options.sensor_class.clear();
  return options;
}

// The first to wait for it does the opening, so that one dataset's trouble holds up no other.
Writers::Opening Writers::find_or_open(const std::string& dataset) {
  const std::lock_guard lock(mutex_);
  if (is_finished_) return nullptr;
  Opening& opening = by_dataset_[dataset];
  if (opening) return opening;
  const auto open = [this, dataset]() -> Opened {
    try {
      return std::make_shared<PointWriter>(
          TRY(SharedGateway::open(cluster_file_, options_for(dataset))));
    } catch (const std::exception& error) {  // The future would keep it, and never be forgotten.
      return fail(ErrorCode::unavailable, "{}", error.what());
    }
  };
  return opening =
             std::make_shared<std::shared_future<Opened>>(std::async(std::launch::deferred, open));
}

void Writers::forget(const std::string& dataset, const Opening& opening) {
  const std::lock_guard lock(mutex_);
  const auto found = by_dataset_.find(dataset);
  if (found != by_dataset_.end() && found->second == opening) by_dataset_.erase(found);
}

// A gateway stops if its dataset is dropped, and another may since have that name. One that has
// lost its slot stays stopped, or two servers would take the slot from each other for ever.
Result<std::shared_ptr<PointWriter>> Writers::of(const std::string& dataset) {
  TRY(keep_slot());
  for (bool is_second_try = false;; is_second_try = true) {
    const Opening opening = find_or_open(dataset);
    if (!opening) return fail(ErrorCode::unavailable, "the server is stopping");
    const Opened& opened = opening->get();
    if (!opened) {
      forget(dataset, opening);
      return opened;
    }
    const GatewayStatus status = (*opened)->shared().gateway().status();
    if (!status.stopped || !status.trouble) return opened;
    if (is_second_try || (has_spool() && status.trouble->code == ErrorCode::denied))
      return fail(ErrorCode::unavailable, "{}", status.trouble->message);
    forget(dataset, opening);
  }
}

// The usual dataset comes first, since its gateway may be able to start with no directory.
bool Writers::resume(Admin& admin) {
  const auto resume_one = [&](const std::string& dataset) {
    if (!gateway::has_catalog_copy(options_for(dataset), admin.cluster().id)) return true;
    const Opened opened = of(dataset);
    return opened || opened.error().code != ErrorCode::unavailable;
  };
  bool are_all_open = resume_one(options_.dataset);
  const Result<CatalogPtr> catalog = admin.catalog();
  if (!catalog || admin.stale()) return false;
  for (const auto& [name, dataset] : (*catalog)->datasets) {
    if (!dataset.archive && !resume_one(name)) are_all_open = false;
  }
  if (!are_all_open) return false;
  // A gateway names the spools that none is sending, in the log and in `status`.
  const std::vector<std::filesystem::path> unused = gateway::unused_spools(options_.spool);
  if (unused.empty() || of(options_.dataset)) return true;
  for (const std::filesystem::path& folder : unused)
    log_event(Level::error, "records_unsent", {{"why", gateway::describe_unused_spool(folder)}});
  return true;
}

Result<> Writers::finish() {
  std::unique_lock lock(mutex_);
  is_finished_ = true;
  const std::map<std::string, Opening> all = by_dataset_;
  lock.unlock();
  Result<> outcome;
  for (const auto& [dataset, opening] : all) {
    // One that is still opening has been given nothing.
    if (opening->wait_for(0s) != std::future_status::ready || !opening->get()) continue;
    if (Result<> finished = (*opening->get())->shared().gateway().finish(); !finished)
      outcome = std::move(finished);
  }
  return outcome;
}

}  // namespace freezeframe::web
