#include "history/reading/picture_batches.h"

namespace freezeframe::storage {
namespace {

// The two or three largest batches that may lie between two checkpoints.
constexpr std::size_t bytes_max = 4 << 20;

bool is_same(const BatchView& view, const BatchRef& ref) {
  const Batch& batch = view.batch();
  return ref.number == batch.number && ref.stream == batch.stream && ref.checksum == batch.checksum;
}

}  // namespace

void PictureBatches::keep_only(std::span<const BatchRef> batches) {
  if (std::ranges::all_of(batches, [](const BatchRef& each) { return each.recent != nullptr; }))
    return;
  const std::lock_guard lock(mutex_);
  std::erase_if(views_, [&](const std::shared_ptr<const BatchView>& view) {
    if (std::ranges::any_of(batches, [&](const BatchRef& each) { return is_same(*view, each); }))
      return false;
    bytes_ -= view->batch().body.size();
    return true;
  });
}

Result<std::shared_ptr<const BatchView>> PictureBatches::view(BatchReader& reader,
                                                              const BatchRef& batch) {
  if (batch.recent) return reader.view(batch);
  std::unique_lock lock(mutex_);
  for (const std::shared_ptr<const BatchView>& view : views_) {
    if (is_same(*view, batch)) return view;
  }
  lock.unlock();
  std::shared_ptr<const BatchView> view = TRY(reader.view(batch));
  lock.lock();
  if (bytes_ < bytes_max) bytes_ += views_.emplace_back(view)->batch().body.size();
  return view;
}

}  // namespace freezeframe::storage
