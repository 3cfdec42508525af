// The history beneath a base: blocks, under indexes that each list sixteen files and hold every
// sensor's totals for them. The base lists the roots, so memory and the time to start grow only
// with the logarithm of the history, and a summary never opens a file that lies inside one window.
#pragma once

#include <atomic>

#include "history/base.h"
#include "history/blocks/block.h"

namespace freezeframe::storage {

// For one job. Every call blocks.
class Tree {
 public:
  Tree(Folder folder, std::shared_ptr<const Base> base)
      : folder_(std::move(folder)), base_(std::move(base)) {}

  const Folder& folder() const { return folder_; }
  const Base& base() const { return *base_; }

  // The file that the last error was about, if it was about one.
  const std::optional<FileRef>& damaged() const { return damaged_; }
  void forget_damage() { damaged_.reset(); }

  // This and its copies set `sign` whenever they have read a file.
  void show_progress(std::shared_ptr<std::atomic<bool>> sign) { progress_ = std::move(sign); }

  Result<> open(const FileRef& ref, const std::function<Result<>(TreeFile&)>& use);

  // Passes on the outcome of reading this file, and notes it if it is damaged.
  Result<> blame(const FileRef& ref, Result<> outcome);

  // Visits the blocks, oldest first, that are kept and wanted, and whose indexes are, for as long
  // as `visit` returns true. Returns whether it got to the end.
  using Wanted = std::function<bool(const FileRef&)>;
  using Visit = std::function<Result<bool>(const FileRef&, Block&)>;
  Result<bool> walk(const Wanted& wanted, const Visit& visit);

  // Runs `use` on a block that can give the picture at this instant.
  Result<> with_block_at(Instant at, const std::function<Result<>(Block&)>& use);

  // The wanted files under wanted indexes, children first.
  Result<std::vector<FileRef>> list(const Wanted& wanted) { return list(base_->roots, wanted); }
  Result<std::vector<FileRef>> list(const std::vector<FileRef>& roots, const Wanted& wanted);

 private:
  Result<bool> walk(const std::vector<FileRef>& files, const Wanted& wanted, const Visit& visit);
  Result<> list(const std::vector<FileRef>& files, const Wanted& wanted,
                std::vector<FileRef>& found);

  Folder folder_;
  std::shared_ptr<const Base> base_;
  std::optional<FileRef> damaged_;
  std::shared_ptr<std::atomic<bool>> progress_;
};

}  // namespace freezeframe::storage
