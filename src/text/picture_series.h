// Prints one picture after another. CSV gets new headings only when a new sensor brings columns.
#pragma once

#include "freezeframe/reader.h"
#include "text/record_printer.h"

namespace freezeframe {

class PictureSeries {
 public:
  // With no notation, each is in the canonical encoding, after its length in 64 bits.
  PictureSeries(Reader& reader, ReadOptions options, std::optional<Notation> notation)
      : reader_(reader), options_(std::move(options)), notation_(notation) {}

  // The text lasts until the next call.
  Result<std::string_view> print(const Picture& picture);

 private:
  Reader& reader_;
  ReadOptions options_;
  std::optional<Notation> notation_;
  std::optional<RecordPrinter> printer_;
  std::string text_;
  Bytes bytes_;
};

}  // namespace freezeframe
