// How the history reads files that are no longer on its disk. src/tier provides them.
#pragma once

#include <atomic>
#include <mutex>

#include "history/blocks/tree_file.h"
#include "log/jobs.h"

namespace freezeframe::storage {

// Any thread may use it.
class RemoteFiles {
 public:
  virtual ~RemoteFiles() = default;

  // It does not block, but the file's reads do. They fail as `unavailable` if the tier does.
  virtual std::shared_ptr<File> open(const FileRef& ref, bool cached) = 0;
  // Why it should not be tried at present, if it is known to be down.
  virtual std::optional<Error> outage() const = 0;
};

// One job's use of the tier. No ordinary lane may wait for a tier, or a slow one would hold up
// ingest and live reads. So a job first runs without it, and is run again if it wanted it.
class TierAccess : public std::enable_shared_from_this<TierAccess> {
 public:
  explicit TierAccess(std::shared_ptr<RemoteFiles> files, bool may_wait = false)
      : files_(std::move(files)), may_wait_(may_wait) {}

  Result<std::shared_ptr<File>> open(const FileRef& ref, bool cached);

  // Whether the job must be run again, on a lane of the tier. Calling it allows that run to wait.
  bool needs_second_run() { return wanted_ && !may_wait_.exchange(true); }
  // Set if the tier failed the job. Then no file is to blame, whatever the job says.
  std::optional<Error> failure() const;
  void note_failure(const Error& error);

 private:
  const std::shared_ptr<RemoteFiles> files_;
  std::atomic<bool> wanted_ = false;
  std::atomic<bool> may_wait_;
  mutable std::mutex mutex_;
  std::optional<Error> failure_;
};

// From the disk, or else from the folder's tier.
Result<std::shared_ptr<File>> open_file(const Folder& folder, const FileRef& ref,
                                        bool cached = true);
// Whether the disk says that it has no such file.
bool is_absent(const Folder& folder, FileName name);

// As `Jobs::run` on the upkeep lane, for a job that reads files of `folder`. A copy of the job may
// run a second time.
template <class Job, class Done>
void run_on_files(Jobs& jobs, const Folder& folder, Job job, Done done) {
  if (!folder.tier) return jobs.run(Lane::upkeep, std::move(job), std::move(done));
  jobs.run(Lane::upkeep, job,
           [&jobs, access = folder.tier, job,
            done = std::move(done)](std::invoke_result_t<Job&> result) mutable {
             if (!access->needs_second_run()) return done(std::move(result));
             jobs.run(Lane::tier_upkeep, std::move(job), std::move(done));
           });
}

}  // namespace freezeframe::storage
