//! Takes over the terminal, and gives it back as it was: on a key, a signal, an error or a panic.

use super::look::Look;
use super::picture::Picture;
use super::screen::Screen;
use crate::words::{Result, refusal};
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyEvent, KeyModifiers};
use ratatui::crossterm::terminal::{EnterAlternateScreen, enable_raw_mode};
use ratatui::crossterm::{cursor, execute};
use ratatui::text::Text;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGSTOP, SIGTERM, SIGTSTP};
use signal_hook::iterator::Signals;
use std::io;
use std::mem::ManuallyDrop;
use std::sync::mpsc::{self, Receiver, SyncSender};

enum Input {
    Picture(Box<Result<Picture>>),
    Terminal(Event),
    Signal(i32),
}

pub fn show(first: Picture, mut next: impl FnMut() -> Result<Picture> + Send + 'static) -> Result<i32> {
    let unusable = |cause| refusal!("cannot use the terminal: {cause}. With --once, top prints plain text.");
    let mut signals = Signals::new([SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP]).map_err(unusable)?;
    // Its own `drop` panics if the terminal has gone.
    let mut terminal = ManuallyDrop::new(ratatui::try_init().inspect_err(|_| give_back()).map_err(unusable)?);
    let on_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        give_back();
        on_panic(panic);
    }));

    let (sender, inputs) = mpsc::sync_channel(16);
    feed(&sender, move || Some(Input::Picture(Box::new(next()))));
    feed(&sender, move || signals.forever().next().map(Input::Signal));
    // Reading a terminal that has hung up never returns, so it cannot be left to the thread that exits.
    feed(&sender, || event::read().ok().map(Input::Terminal));
    let outcome = follow(&mut terminal, first, &inputs);
    give_back();
    outcome.map_err(unusable)?
}

fn feed(sender: &SyncSender<Input>, mut source: impl FnMut() -> Option<Input> + Send + 'static) {
    let sender = sender.clone();
    std::thread::spawn(move || while source().is_some_and(|input| sender.send(input).is_ok()) {});
}

fn follow(
    terminal: &mut DefaultTerminal,
    mut picture: Picture,
    inputs: &Receiver<Input>,
) -> io::Result<Result<i32>> {
    let mut screen = Screen::new(Look::from_environment());
    loop {
        terminal.draw(|frame| {
            let area = frame.area();
            frame.render_widget(
                Text::from(screen.lines(&picture, area.width.into(), area.height.into())),
                area,
            );
        })?;
        match inputs.recv().expect("the caller keeps a sender") {
            Input::Picture(newer) => match *newer {
                Ok(newer) => picture = newer,
                Err(refusal) => return Ok(Err(refusal)),
            },
            Input::Signal(SIGTSTP) => suspend(terminal)?,
            Input::Signal(signal) => return Ok(Ok(128 + signal)),
            Input::Terminal(Event::Key(KeyEvent { code, modifiers, .. })) => match (code, modifiers) {
                (KeyCode::Char('q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL) => {
                    return Ok(Ok(0));
                }
                (KeyCode::Char('z'), KeyModifiers::CONTROL) => suspend(terminal)?,
                (KeyCode::Char('l'), KeyModifiers::CONTROL) => repaint(terminal)?,
                _ => press(&mut screen, code),
            },
            Input::Terminal(_) => {}
        }
    }
}

fn press(screen: &mut Screen, key: KeyCode) {
    match key {
        KeyCode::Char('t') | KeyCode::Tab => screen.hides_map = !screen.hides_map,
        KeyCode::Char('s') => (screen.order, screen.first) = (screen.order.next(), 0),
        KeyCode::Up | KeyCode::Char('k') => screen.first = screen.first.saturating_sub(1),
        KeyCode::Down | KeyCode::Char('j') => screen.first += 1,
        KeyCode::PageUp => screen.first = screen.first.saturating_sub(screen.rows),
        KeyCode::PageDown | KeyCode::Char(' ') => screen.first += screen.rows,
        KeyCode::Home => screen.first = 0,
        KeyCode::End => screen.first = usize::MAX,
        _ => {}
    }
}

fn suspend(terminal: &mut DefaultTerminal) -> io::Result<()> {
    give_back();
    signal_hook::low_level::raise(SIGSTOP)?;
    enable_raw_mode()?;
    execute!(io::stdout(), EnterAlternateScreen)?;
    repaint(terminal)
}

/// `Terminal::clear` would ask where the cursor is, and the thread that reads keys would keep the answer.
fn repaint(terminal: &mut DefaultTerminal) -> io::Result<()> {
    let size = terminal.size()?;
    terminal.resize(size.into())
}

/// It fails only if there is no terminal left to put right.
fn give_back() {
    let _ = ratatui::try_restore();
    let _ = execute!(io::stdout(), cursor::Show);
}
