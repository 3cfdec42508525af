// Uploads captures as snapshots. Each shares the earlier one's pieces of log, so a quiet group
// uploads little more than what is new.
#pragma once

#include "tier/capture.h"
#include "tier/pieces.h"
#include "tier/uploader.h"

namespace freezeframe::tier {

class SnapshotWriter {
 public:
  explicit SnapshotWriter(const GroupObjects& objects)
      : cuts_(objects.store, cuts_of(objects.home.branch())) {}

  // Blocks. It also notes which snapshots have become whole, and deletes those that no cut needs.
  Result<> run(Round& round, Uploader& uploader);

 private:
  // A list of batches.
  struct LogPiece {
    Piece piece;
    std::uint64_t bytes = 0;
    std::map<StreamId, std::pair<std::uint64_t, std::uint64_t>> numbers;  // The first and the last.

    bool has(const Capture::Logged& batch) const;
  };

  Result<> write(Round& round, Uploader& uploader, const Capture& capture);
  Result<> mend_log(Round& round, const Capture& capture);
  // Returns false if the disk would not give a batch.
  Result<bool> write_log(Round& round, const Capture& capture);
  std::vector<const Capture::Logged*> choose_batches(const Capture& capture);
  static Result<> note_receipts(Round& round, const Uploader& uploader);

  Chain<Cuts> cuts_;
  std::vector<LogPiece> log_;  // Of its last snapshot, oldest first.
  PieceWatch watch_;
};

}  // namespace freezeframe::tier
