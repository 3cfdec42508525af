// Reads byte ranges of a group's files from the tier.
#pragma once

#include "base/object_store.h"
#include "history/reading/remote_files.h"
#include "tier/chunk_cache.h"
#include "tier/need.h"

namespace freezeframe::tier {

class TierFiles final : public storage::RemoteFiles,
                        public std::enable_shared_from_this<TierFiles> {
 public:
  // The group's own home comes first, and then those of its sources.
  TierFiles(std::string url, std::shared_ptr<ObjectStore> store, std::vector<Home> homes,
            std::shared_ptr<ChunkCache> cache)
      : url_(std::move(url)),
        store_(std::move(store)),
        homes_(std::move(homes)),
        cache_(std::move(cache)) {}

  std::shared_ptr<File> open(const FileRef& ref, bool cached) override;
  std::optional<Error> outage() const override;

  // After one failure reads fail at once, until a round has reached the tier again.
  Error note_outage(std::string_view why);
  void forget_outage();
  void note_manifest(const Need& kept);

 private:
  class Reader;

  Result<Bytes> fetch(const FileRef& ref, ObjectStore::Range range);
  Error explain_absence(const FileRef& ref);

  const std::string url_;
  const std::shared_ptr<ObjectStore> store_;
  const std::vector<Home> homes_;
  const std::shared_ptr<ChunkCache> cache_;
  mutable std::mutex mutex_;
  std::optional<Error> outage_;
  Need kept_ = Need::everything();
};

}  // namespace freezeframe::tier
