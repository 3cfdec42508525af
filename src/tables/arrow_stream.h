// Writes a table in Arrow's streaming format.
#pragma once

#include <functional>

#include "freezeframe/error.h"
#include "tables/columns.h"

namespace freezeframe::tables {

class ArrowStream {
 public:
  using Write = std::function<Result<>(std::string_view)>;

  // Nothing is written until the first call, so a read that is refused leaves no output.
  ArrowStream(std::vector<ColumnSpec> specs, Write write)
      : rows(specs.size()), specs_(std::move(specs)), write_(std::move(write)) {}

  // Writes the rows as a batch, and clears them.
  Result<> flush();
  Result<> write(const Rows& batch);
  Result<> flush_if_full() { return rows.count >= rows_in_a_batch(specs_) ? flush() : Result<>(); }

  // Until this, the output ends inside a message, so no reader takes a part of it for the whole.
  Result<> finish();

  Rows rows;

 private:
  class Body;

  Result<> begin();
  Result<> send(ByteSpan head, const Body& body);
  Result<> put(ByteSpan bytes);

  std::vector<ColumnSpec> specs_;
  Write write_;
  bool has_begun_ = false;
  std::string held_;
};

}  // namespace freezeframe::tables
