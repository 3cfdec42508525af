// One request, as a page's function gets it.
#pragma once

#include "text/cells.h"
#include "web/guest.h"
#include "web/query.h"
#include "web/site.h"

namespace freezeframe::web {

struct Read {
  std::shared_ptr<Reader> reader;
  ReadOptions options;
  std::vector<Instant> instants;
  Notation notation = Notation::json;
  bool raw = false;
  bool arrow = false;
  Allowance::Share room;
};

// What a read gives, which decides its formats.
enum class Shape {
  picture,        // json, csv, arrow or raw.
  pictures,       // Lines of json, csv or raw.
  rows,           // Lines of json, csv or arrow.
  rejected_rows,  // The same, of a span that need not be stable.
  endless_rows,   // Lines of json, or csv.
  series,         // For Prometheus, which shows no header, so no class is left out unasked.
  object,         // json or csv.
};

struct Call {
  Site& site;
  const Request& request;
  Query query;
  Response& response;
  std::optional<Guest> guest;

  std::string take_dataset();

  // A guest cannot tell a dataset or a class in which it has no sensor from one that does not
  // exist.
  Result<std::shared_ptr<Reader>> reader_of(const std::string& dataset,
                                            const std::vector<std::string>& classes = {});

  // Takes the parameters that all reads have, and the instants with these names, and sets the
  // response's type. It refuses any other, so a page takes its own first.
  Result<Read> take_read(Shape shape, const std::vector<std::string>& instants,
                         std::span<const std::string> conditions = {});
};

}  // namespace freezeframe::web
