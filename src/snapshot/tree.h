// The history beneath a base: blocks, under indexes that each list sixteen files and hold every
// sensor's totals for them. The base lists the roots, so memory and the time to start grow only
// with the logarithm of the history, and a summary never opens a file that lies inside one window.
#pragma once

#include "snapshot/base.h"
#include "snapshot/block.h"

namespace freezeframe::storage {

// What one sensor has in one child of an index.
struct SensorTotals {
  std::uint32_t child = 0;
  SensorId sensor{};
  Layout layout;
  Key least_key;
  Key greatest_key;
  std::vector<Aggregate> channels;
};

// Calls `visit(first, last)` for each stretch of rows with one sensor and one layout.
template <class Visit>
void for_each_stretch(const Records& records, Visit visit) {
  for (std::size_t first = 0, last = 0; first < records.size(); first = last) {
    while (last < records.size() && records.sensor[last] == records.sensor[first] &&
           records.layout[last] == records.layout[first]) {
      ++last;
    }
    visit(first, last);
  }
}

// Adds part of such a stretch to one aggregate for each channel.
void aggregate(const Records& records, std::size_t first, std::size_t last, Aggregate* channels);

// The totals of the selected sensors in an index: by sensor, then by child.
Result<std::vector<SensorTotals>> read_totals(TreeFile& index, const Selection& selection);

// For one job. Every call blocks.
class Tree {
 public:
  Tree(Folder folder, std::shared_ptr<const Base> base)
      : folder_(std::move(folder)), base_(std::move(base)) {}

  const Folder& folder() const { return folder_; }
  const Base& base() const { return *base_; }

  // The file that the last error was about, if it was about one.
  const std::optional<FileRef>& damaged() const { return damaged_; }

  Result<> open(const FileRef& ref, const std::function<Result<>(TreeFile&)>& use);

  // Visits the blocks, oldest first, that are kept and wanted, and whose indexes are, for as long
  // as `visit` returns true. Returns whether it got to the end. It may pass over those that have
  // no saved record of a selected sensor.
  using Wanted = std::function<bool(const FileRef&)>;
  using Visit = std::function<Result<bool>(const FileRef&, Block&)>;
  Result<bool> walk(const Wanted& wanted, const Visit& visit, const Selection& selection = {});

  // Runs `use` on a block that can give the picture at this instant.
  Result<> with_block_at(Instant at, const std::function<Result<>(Block&)>& use);

  // The wanted files under wanted indexes, children first.
  Result<std::vector<FileRef>> list(const Wanted& wanted);

  Result<FileRef> write_index(std::span<const FileRef> children);

 private:
  Result<bool> walk(const std::vector<FileRef>& files, const Wanted& wanted, const Visit& visit,
                    const Selection& selection);
  Result<> list(const std::vector<FileRef>& files, const Wanted& wanted,
                std::vector<FileRef>& found);

  Folder folder_;
  std::shared_ptr<const Base> base_;
  std::optional<FileRef> damaged_;
};

}  // namespace freezeframe::storage
