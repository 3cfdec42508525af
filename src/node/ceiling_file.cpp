#include "node/ceiling_file.h"

#include "node/timing.h"

namespace freezeframe {
namespace {

struct SavedCeiling {
  BootId boot{};
  Uptime at;
  Instant ceiling;
};

}  // namespace

CeilingFile::CeilingFile(storage::Folder folder, Workers& workers)
    : folder_(std::move(folder)), workers_(workers), boot_(folder_.disk->boot()) {
  const Result<SavedCeiling> found = folder_.load<SavedCeiling>(ceiling_name);
  if (found && is_same_boot(found->boot, boot_))
    saving_->saved = recalled_ = found->ceiling.time_since_epoch() - found->at.time_since_epoch();
}

void CeilingFile::keep(Duration ceiling, Uptime now) {
  const bool is_saved =
      saving_->saved && std::chrono::abs(ceiling - *saving_->saved) < timing::ceiling_saved_within;
  const bool rests = saving_->failed && now < tried_at_ + timing::save_ceiling_again_after;
  if (is_saved || saving_->busy || rests) return;
  saving_->busy = true;
  tried_at_ = now;
  const SavedCeiling content{boot_, now, Instant{now.time_since_epoch() + ceiling}};
  const auto result = std::make_shared<Result<>>();
  workers_.run(
      Lane::upkeep,
      [folder = folder_, content, result] { *result = folder.save(ceiling_name, content); },
      [saving = saving_, ceiling, result] {
        *saving = {.saved = *result ? ceiling : saving->saved, .failed = !*result};
      });
}

}  // namespace freezeframe
