// Rows of an export that wait on disk. A COMTRADE header describes all of a sensor's samples, but a
// range gives all sensors side by side, so no file can be written until the range has ended.
#pragma once

#include "formats/recording.h"
#include "runtime/descriptor.h"

namespace freezeframe {

class SpillFile {
 public:
  // Some rows of one recording.
  struct Piece {
    std::uint64_t offset = 0;
    std::size_t rows = 0;
    std::size_t stamps = 0;  // As many, or none.
    std::size_t value_bytes = 0;
  };

  // In $TMPDIR, or else /var/tmp. It has no name, so it goes with the process.
  static Result<std::shared_ptr<SpillFile>> create();

  // Takes all its rows from it.
  Result<Piece> put(formats::Recording& recording);

  // Gives only rows. Any thread may call it.
  Result<formats::Recording> get(const Piece& piece) const;

 private:
  std::string folder_;
  Descriptor file_;
  std::uint64_t size_ = 0;
};

}  // namespace freezeframe
